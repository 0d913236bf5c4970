# A first upload that outlasts its round is discarded, and repeated whole in every round

Status: fixed

- **Found by:** `benchmarks/c_sensors.py`: with 10% loss each way and 96,000 bytes, 16 of 50 offloading Linux sensors had no saved update after five rounds.
- **Symptom:** each of their uploads ended as `late`. Loss limits a transfer to a calculated 11 kbit/s, while the example declares 1 Mbit/s.
- **Cause:** the gateway refused a complete upload once its round had closed, without storing its rows. So the next upload was as large, and as likely to be late.
- **Fix:** the gateway stores the rows, answers `received`, and sets the job's state to `late`, as it does for a queued job whose round closes. Sensors advance their cursor on `received`, so none has to change.
  With `--linux-count 40 --time-scale 8`, real processes on two cores of a busy 32-core machine, one run each, both with a clean audit:

  | | before | after |
  | --- | --- | --- |
  | offloading Linux sensors with a saved update | 16 of 20 | 20 of 20 |
  | datagrams | 14,375 | 9,289 |
  | close delay of rounds 2 to 5, scaled s | 39 to 80 | 41 to 43 |

- **What failed first:** a prototype kept the refusal, and let the sensor advance its cursor on `late`. It avoided the repetition too, but needs new firmware, and at an older gateway the wrong cursor would turn an incremental upload into a whole one.
  Declaring the measured goodput was not built: a first upload has no measurement yet, and a round can close at its quorum during an upload of any declared rate.
- **Cost:** the sensor learns of `late` at its next check-in. The late round's update is still lost, and the examples still declare 1 Mbit/s. A sensor without incremental uploads gains nothing.
- **Test:** `tests/sensor/test_incremental_uploads.py::test_rows_of_a_late_upload_are_not_sent_again`
