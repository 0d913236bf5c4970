# A primary cell with a stuck gauge is overspent while only gateways of release 0.2.0 report it

Status: fixed

- **Found by:** reading the limits in the page on batteries. It was reproduced in the state machines, with that release's formula.
- **Symptom:** a cell with an allowance of 5 J got jobs for 10 J in four rounds.
- **Cause:** such a gateway reports the gauge's reading less the share of later days, and neither that the sensor is a cell nor its service life. With a stuck gauge, no job lowers that figure.
- **Fix:** with a stuck gauge, that figure rises linearly in time. Jobs now stay charged while the reports that state no battery lie on one rising line, within 60 s.
  Reports off the line end it only after a quarter of its duration, or a day. The log marks such reports with a new value, so earlier logs replay as they were planned.
- **What failed first:** the bug was judged unfixable, since a solar sensor can send the same reports. But its level leaves the line once it skips a round, and that of a full or mains sensor does not rise.
- **Cost:** 41 bytes per sensor. In the state machines, a sensor with 8 J and an exactly constant harvest just above its job's cost trained in 6 of 8 rounds; mains, full, discharging and other solar sensors in all 8.
  By reading: a gauge that has moved before gets one job before its line counts, which is charged afterwards, and a lasting clock step of over a minute starts a new line.
- **Test:** In commit 201b5ab. The fix and its tests were deleted when release 0.5.0 began to [refuse these gateways](old-gateways.md).
