# A resumed pilot admitted a new gateway of 0.3.0 that had declared the gap

Status: fixed

- **Found by:** the independent review of [the argument that no clock shows the gap](bug-resumed-pilot-shows-no-clock-gap.md). The loss itself was not run on real processes.
- **Symptom:** A pilot whose clock resumed where it stopped took the batches of a new gateway of 0.3.0, although that gateway's clock was right.
- **Cause:** The pilot read only the time in `Connect`. Release 0.3.0 has none, but declares its offset right after the first reply to a declaration.
- **Fix:** A pilot defers such a gateway's check-ins and batches until that declaration. Above 10 s, they wait for an operator's request. A real gateway of 0.3.0 waited if it was 60 s ahead, and was served with a right clock.
- **What failed first:** Nothing.
- **Cost:** A new gateway of 0.3.0 with a fast clock needs one operator's request, like a current one.
- **Test:** In commit 201b5ab. The fix and its tests were deleted when release 0.5.0 began to [refuse these gateways](old-gateways.md).
