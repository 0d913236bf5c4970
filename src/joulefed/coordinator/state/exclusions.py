"""The history of revocations and quarantines, which only the audit reads. No I/O.

A segment cannot testify to the `control` that it obeyed: an owner that missed a change would record the old
value. So the operator's command records where every log ended once the change was in force. Whatever a log
holds after that mark was committed after the change.
"""

from msgspec.structs import replace

from joulefed.coordinator.log.records import Control, Exclusion, LogMark, View


def start_exclusions(view: View) -> Control:
    """Return `view.control` with an entry for each of its revocations and quarantines that lacks one."""
    control, mark = view.control, _mark_logs(view)
    retained_round_id = min(head.position.retained_round_id for head in view.heads)
    entries = [
        item for item in control.exclusions if item.end is None or item.end.round_id >= retained_round_id
    ]
    serials = control.revoked_serials.difference(*(item.serials for item in entries))
    farm_ids = control.quarantined_farm_ids - {item.farm_id for item in entries if item.end is None}
    entries += [Exclusion(mark, serials)] if serials else []
    entries += [Exclusion(mark, farm_id=farm_id) for farm_id in sorted(farm_ids)]
    return replace(control, exclusions=tuple(entries))


def end_quarantine(view: View, farm_id: str) -> Control:
    """Return `view.control` without the quarantine of `farm_id`."""
    control = view.control
    entries = tuple(
        replace(item, end=item.end or _mark_logs(view)) if item.farm_id == farm_id else item
        for item in control.exclusions
    )
    return replace(control, quarantined_farm_ids=control.quarantined_farm_ids - {farm_id}, exclusions=entries)


def _mark_logs(view: View) -> LogMark:
    return LogMark(view.round.round_id, tuple(head.position.sequence for head in view.heads))
