/* What must survive a power cut, in two slots that are written alternately.
 *
 * A write never touches the slot of the newest complete record, so a torn one loses only its own change. The
 * action that depends on a change starts after the write has returned.
 */
#ifndef JF_STORAGE_H
#define JF_STORAGE_H

#include "joulefed/sensor.h"

/* Set sensor->persistent to the newest complete record, or to zeros if there is none. */
jf_error jf_load_state(jf_sensor *sensor);
/* Write `state`. Only on success does it become sensor->persistent. */
jf_error jf_save_state(jf_sensor *sensor, jf_persistent_state state);

#endif
