# Where a dense round's time goes

## The question for separate machines

A 32-core machine cannot run 40,000 gateways beside three replicas of 4 cores. Scaled fleets leave open whether
the work per gateway outside the cohort, the first round's registrations and the replicas' 1 Gbit/s links allow
a round of 30 s at full size, and what a killed replica then costs.
