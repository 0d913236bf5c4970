"""The runner in virtual time. It differs from real processes in these simplifications:

- The coordinator is one partition, and plans once per `batch_interval_s`, not once per commit.
- During its outage, rounds open on schedule and requests wait. Gateways go on handing over their offers.
- A batch has the expected number of distinct blocks, each of the typical size at `precision_bits`.
- Decisions interrupt a fetch. A gateway that is behind fetches each missed step, or a float32 copy if that is
  faster.
- Retries have no jitter.
- A gateway's restart causes no further messages, and no job that a sensor holds survives it.
- A transfer that is refused because of its wait keeps its reservation.
- A job is handed over even if its link slows between the report and the poll.
"""
