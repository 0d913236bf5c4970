"""`joulefed model trial`."""

from joulefed.cli.connection import call_cluster
from joulefed.cli.model_options import (
    FarmsOption,
    FractionOption,
    NameArgument,
    describe_role,
    parse_trial,
    warn_of_unknown_farms,
)
from joulefed.cli.output import ConfigOption, JsonOption, print_outcome
from joulefed.cli.signing import SignerOption, sign_if_retired


def run_command(
    name: NameArgument,
    config: ConfigOption,
    farm_ids: FarmsOption = None,
    fraction: FractionOption = None,
    cluster: SignerOption = None,
    as_json: JsonOption = False,
) -> None:
    """Choose the farms that train a candidate, by default all. A retired model becomes a candidate again."""
    trial = parse_trial(farm_ids, fraction)
    sign_if_retired(config, cluster, name)
    status = call_cluster(config, lambda client: client.set_trial(name, trial))
    warn_of_unknown_farms(config, farm_ids)
    print_outcome(status.get_model(name), as_json, describe_role(status, name))
