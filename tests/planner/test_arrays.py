import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from joulefed.planner.arrays import hash_to_unit_interval, match_keys, simulate_fifo

TIMES = st.floats(0, 1e3)


@settings(derandomize=True, deadline=None)
@given(st.lists(st.tuples(st.integers(0, 3), TIMES, TIMES), min_size=1))
def test_simulate_fifo_equals_the_sequential_recurrence(jobs):
    jobs.sort(key=lambda job: job[0])
    free_at_s, expected = {}, []
    for server, ready_at_s, service_s in jobs:
        free_at_s[server] = max(free_at_s.get(server, 0.0), ready_at_s) + service_s
        expected.append(free_at_s[server])
    np.testing.assert_allclose(simulate_fifo(*map(np.array, zip(*jobs, strict=True))), expected, atol=1e-6)


def test_match_keys_pairs_equal_keys():
    left, right = match_keys(np.array([9, 4, 7, 4, 0]), np.array([7, 2, 4]))
    assert (left.tolist(), right.tolist()) == ([1, 2, 3], [2, 0, 2])


def test_hashes_are_uniform_and_uncorrelated_between_salts():
    first, second = (hash_to_unit_interval(np.arange(20_000), salt) for salt in (1, 2))
    assert np.histogram(first, 10, (0, 1))[0].min() > 1850
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.03
