# A `link_bps` in the wrong unit stops versions, also after its correction

Status: fixed

- **Found by:** bad input to `joulefed settings`, and reading the pacer.
- **Symptom:** `link_bps=10`, meant as Gbit/s, was accepted. With 32 gateways or more, one step of 40 kB then reserves the link for 32,000 s. In the pacer alone, the next reply still waited that long after the rate was corrected.
- **Cause:** the pacer computes the end of a reply when it starts it, and any positive rate was valid.
- **Fix:** the rate is at least 1e6. Likewise `noise_std` is at least 1e-12, since a gateway divides by a fraction of it.
- **Test:** `tests/coordinator/state/test_model_commands.py::test_setting_that_gateways_would_not_recover_from_is_refused`
