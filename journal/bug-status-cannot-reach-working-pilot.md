# `status` could not reach a working pilot for 150 s

Status: not reproduced

- **Found by:** one observation, of which no log was kept.
- **What was tried:** 150 runs of `status` against a pilot on overloaded cores, with a kill and a restart after every 15. None failed, and the slowest took 2.8 s.
- **A possible cause:** a client whose member list is newer than the pilot's gets no answer. [A second restore](bug-second-restore-lowers-member-generation.md) could cause that, and is fixed.
