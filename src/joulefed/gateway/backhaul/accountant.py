"""A formal (epsilon, delta) for a farm's batches, in zero-concentrated differential privacy (zCDP).

The unit is the farm: any other readings and labels move a clipped mean by at most twice its clip norm. The
`rho` of all batches add up, for any model and however each batch's `rho` was chosen, so one number is the
whole state. OpenDP converts it to (epsilon, delta).
"""

import math
from functools import cache
from importlib import import_module

from joulefed.errors import InputError


def compute_signal_ratio(rho: float) -> float:
    """Return the highest ratio with `rho`, which is (2 * ratio) ** 2 / 2 for a Gaussian mechanism."""
    return math.sqrt(rho / 2)


@cache
def compute_max_rho(epsilon: float, delta: float) -> float:
    """Return the highest total `rho` that is (`epsilon`, `delta`)-differentially private."""
    try:
        dp = import_module("opendp.prelude")  # An optional dependency of 150 MB.
    except ImportError as error:
        raise InputError(
            f"update_epsilon={epsilon:g} needs the package opendp: pip install 'joulefed[accountant]'"
        ) from error
    dp.enable_features("contrib")
    space = (dp.atom_domain(T=float, nan=False), dp.absolute_distance(T=float))

    def is_private(noise_std: float) -> bool:
        mechanism = dp.c.make_zCDP_to_approxDP(dp.m.make_gaussian(*space, noise_std))
        return bool(mechanism.map(1.0).epsilon(delta) <= epsilon)

    min_noise_std = dp.binary_search(is_private, T=float)
    return float(dp.m.make_gaussian(*space, min_noise_std).map(1.0))
