# An old risk shows as current while a sensor sends only one channel

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** With no humidity for 11 hours, the page said "0 min".
- **Cause:** The age was that of the newest row, which the model skips.
- **Fix:** The prediction and its age are at the newest row with every channel that the sensor has sent in the screened span. After 3 hours the forecast names the channel.
- **What failed first:** Rejected: each channel's newest value. Rows that alternate between channels would look current, and the built-in model skips them all.
- **Cost:** A custom model that tolerates a missing channel also shows a stale risk, until that channel has been absent for `history_s` plus a day.
- **Test:** `tests/gateway/forecast/test_plot_history.py::test_risk_without_a_channel_has_the_age_of_a_silent_sensor`
