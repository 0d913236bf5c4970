# Figures for the operator that contradicted each other

| symptom | cause | fix | not chosen |
| --- | --- | --- | --- |
| A cell "lasts about 986 days", and "needs all of that for the remaining 128 days". | `days_left` used the gauge, and the state used the planner's count. | Both use the count, which is exact to a step of the gauge. | Always the planner's lower bound: a whole-percent gauge at 3% would show 89 days instead of 134. |
| The fleet loss was negative, with an error near 0. | With few randomized labels, often none is flipped (36% of samples of 8, at epsilon 2), so the sample has no spread. | The gateway adds a lower bound of the flips' variance to its sum of squares. The coordinator shows a negative estimate as 0, with at least that error. | The exact variance, from a second evaluation with the flipped label: it needs a new stored column. The bound is 0.35 against 0.43 at a logit of 1, and 0.72 against 1.27 at 3. |
| Healthy rounds turned red. | Warnings began at a tenth of the deadline, whatever the wake window. | They begin 10 s after the learned window, at three quarters of the deadline at the latest, and count the known sensors that have yet to check in. | Our first fix used a fixed window, and still warned of a fleet that always wakes late. |
| A dark farm's round left 36 of 60 sensors as `not_needed`. | A waiting sensor's last poll, or the round's end, replaced its reason. | The end of an abandoned round gives every unused sensor `quorum_unreachable`. | Changing the decisions: sensors would get other answers, and only the record was wrong. |
| A sensor with another model appeared as silent. | The gateway answered it without a report. | It is reported as a check-in without labels, with a flag. | A count in the gateway's health: `explain` and `rounds` could not name the sensor. |
