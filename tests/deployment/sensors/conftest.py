import pytest

from tests.support.in_process_cli import run_for_json

GATEWAY_TOML = """
farm_id = "farm"
gateway_id = "{gateway_id}"
data_directory = "{name}"
listen_port = {port}
partition_count = 1
replicas = [{{name = "unused", host = "127.0.0.1", port = 1}}]
tls = {{authority = "unused", certificate = "unused", key = "unused"}}
"""


@pytest.fixture
def run_command(tmp_path, monkeypatch):
    """Return a function that runs a command in `tmp_path`. Gateway `spare` is the replacement of `a`."""
    monkeypatch.chdir(tmp_path)
    for port, (name, gateway_id) in enumerate({"a": "a", "b": "b", "spare": "a"}.items(), start=5683):
        (tmp_path / f"{name}.toml").write_text(
            GATEWAY_TOML.format(name=name, gateway_id=gateway_id, port=port)
        )

    def run_on_gateway(*arguments, gateway="a"):
        options = ["--config", f"{gateway}.toml"] if gateway else []
        return run_for_json(*arguments, *options)

    return run_on_gateway
