# A revoked operator's pending request changes the members

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** A removal was committed 1.5 s after the revocation had returned.
- **Cause:** The supervisor authorized, polled its peers, and then committed. The swap compared only the member list and the epoch.
- **Fix:** After the poll it reads `control`, authorizes by that very entry, and compares its revision in the swap.
- **Cost:** One more read. Another command between that read and the swap makes the client retry.
- **Test:** `tests/supervisor/test_member_changes.py::test_pending_change_of_an_invalid_certificate_has_no_effect`
