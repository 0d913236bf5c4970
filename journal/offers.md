# Offers against a growing batch interval

Release 0.2.0 gave every job through a backhaul round trip and a commit, during the wake storm. Two designs reduce that work:

- **Offers.** The owner commits jobs before the opening, and gateways hand them over.
- **A growing batch interval.** Every sensor still waits for a decision, but a gateway sends its check-ins only after a third of the work in its queues.
  It is the variant `growing_batch_interval` in `benchmarks/alternatives/planner_variants.py`.

The variant `no_offers` is the new planner with gateways that relay every 0.25 s.

## Comparison

Simulated, with the same devices, wake times and losses: `scenario_measures.py --variant NAME --seeds 701 --rounds 16`; `rain_front` has 20 rounds.
The first round has no offers, which weighs more here than in a whole day. Every round published.

| scenario | design | p50; p99, s | J per update | sensor messages | backhaul requests |
| --- | --- | --- | --- | --- | --- |
| `hulda_field` | offers | 47.3; 50.3 | 0.716 | 2.29 | 14.8 |
| | growing interval | 47.4; 49.5 | 0.758 | 3.44 | 45.3 |
| | no offers | 46.9; 47.1 | 0.732 | 3.50 | 94.1 |
| | offers at every second gateway | 47.0; 47.6 | 0.728 | 2.92 | 56.2 |
| a round trip of 1 s | offers | 48.7; 50.6 | 0.718 | 2.29 | 13.2 |
| | growing interval | 52.7; 54.4 | 0.798 | 3.84 | 37.2 |
| | no offers | 50.4; 59.0 | 0.737 | 4.19 | 58.8 |
| a coordinator outage until 20 s | offers | 47.8; 48.7 | 0.740 | 2.30 | 16.5 |
| | growing interval | 66.5; 79.5 | 0.909 | 11.4 | 37.1 |
| | no offers | 67.0; 79.4 | 0.895 | 11.4 | 70.0 |
| fading of 0.7 | offers | 47.0; 48.2 | 0.637 | 2.28 | 15.2 |
| | growing interval | 46.9; 47.3 | 0.672 | 3.36 | 55.1 |
| | no offers | 46.4; 46.6 | 0.652 | 3.43 | 103 |
| a fifth absent | offers | 52.0; 60.8 | 0.804 | 2.30 | 15.5 |
| | growing interval | 52.8; 55.8 | 0.857 | 3.43 | 56.7 |
| | no offers | 51.6; 52.3 | 0.813 | 3.47 | 96.8 |
| `rain_front` | offers | 76.6; 178 | 1.753 | 2.47 | 27.0 |
| | growing interval | 76.3; 170 | 1.732 | 3.58 | 66.8 |
| | no offers | 74.7; 161 | 1.688 | 3.58 | 126 |

Offers were chosen. The growing interval halves the requests, but saves no sensor message, and helps neither on a slow link nor in an outage.

Offers lose where the previous reports mislead: in a fleet's second round, before fading and attendance are learned, and when rain starts in mid-round. A sleeping sensor cannot be
recalled, and a gateway reports only a few times.

## Tuning

`hulda_field`, seed 1, 24 rounds:

| spare offers for links that must fade up by | terms withhold late offloads | jobs in the first reply | J per update |
| --- | --- | --- | --- |
| 0.5 deviations | yes | 84.8% | 0.723 |
| 1.0 | yes | 86.5% | 0.728 |
| 1.0, chosen | no | 87.5% | 0.734 |

With a quorum below 100, a gateway at first reported each hand-over at once, which took 70 to 90 requests a round. [planner-reduction.md](planner-reduction.md) removed that rule.

All gateways report at the same times, so that their reports share commits and plans. Skipping the new forecast for the early reports of a few gateways saved 3% of the CPU, within the noise, and was not kept.
