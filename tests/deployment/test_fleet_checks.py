"""What `doctor` and `fleet gateways` say of a gateway without a recorded contact."""

from pathlib import Path

import pytest

from joulefed.deployment.fleet_checks import find_gateway_problems, find_noise_problems, list_gateways
from joulefed.learning.noise import DEFAULT_SIGNAL_RATIO
from joulefed.protocol.operator import FarmStatus, Fleet, GatewayLoad
from joulefed.protocol.outcomes import LabelPolicy
from tests.support.in_process_cli import run_for_json, run_in_process

CONFIG_PATH = Path("cluster/clients/operator/client.toml")


@pytest.fixture
def describe_fleet(tmp_path, monkeypatch):
    """A function that returns the row of `fleet gateways`, and the problems of `doctor`."""
    monkeypatch.chdir(tmp_path)
    run_for_json("cluster", "init", "cluster", "--sensors=8", "--replica=127.0.0.1")
    run_for_json("gateway", "enroll", "--farm=north", "--gateway=barn", "--cluster=cluster")

    def run_commands(*gateways, **fields):
        fleet = Fleet([FarmStatus("north", 1, 0, 5.0, False, list(gateways))], [], **fields)
        monkeypatch.setattr("joulefed.cli.commands.fleet_gateways.call_cluster", lambda *_: fleet)
        _, row = run_in_process("fleet", "gateways", "--config", CONFIG_PATH).splitlines()
        ((_, gateway),) = list_gateways(fleet, CONFIG_PATH)
        return row, [problem.detail for problem in find_gateway_problems(gateway, **fields)]

    return run_commands


def test_unconnected_replacement_is_shown_instead_of_its_revoked_predecessor(describe_fleet):
    revoked = GatewayLoad("barn", 60, 0, last_contact_s=5.0, certificate_serial="abc", is_revoked=True)
    row, problems = describe_fleet(revoked)
    assert "never" in row and "revoked" not in row
    assert problems == ["no contact in the last 12 h"]


def test_restored_cluster_knows_only_the_contacts_since_the_restore(describe_fleet):
    row, problems = describe_fleet(is_restored=True)
    assert "not since the restore" in row and problems == ["no contact since the restore"]


def test_contact_that_an_older_release_did_not_record_is_unknown(describe_fleet):
    row, (problem,) = describe_fleet(GatewayLoad("barn", 60, 0, LabelPolicy.RANDOMIZED))
    assert "unknown" in row and "unknown last contact" in problem


def test_noise_that_leaves_too_little_signal_and_gateways_without_noise_are_reported():
    def list_details(*signal_ratios, protocol_version=4):
        gateways = [
            GatewayLoad("shed", 1, 0, signal_ratio=ratio, protocol_version=protocol_version)
            for ratio in signal_ratios
        ]
        return "".join(problem.detail for problem in find_noise_problems(gateways))

    assert "hardly learn" in list_details(3.5, 3.5, None)
    assert "hardly learn" in list_details(*[DEFAULT_SIGNAL_RATIO] * 82)
    assert list_details(*[DEFAULT_SIGNAL_RATIO] * 83) == ""
    assert list_details(*[3.5] * 9) == list_details(3.5, None, None) == list_details() == ""
    assert "add no noise" in list_details(None, protocol_version=3)


def test_gateway_that_clips_heavily_is_a_problem(describe_fleet):
    _, problems = describe_fleet(GatewayLoad("barn", 60, 0, last_contact_s=5.0, is_clipping=True))
    assert problems == ["heavily clipped updates"]
