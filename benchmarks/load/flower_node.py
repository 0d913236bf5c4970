"""A Flower server, or a process of Flower clients. It needs only `flwr`, so it can use another environment.

The server prints one line before each round, and waits for one line before it starts the round.
"""

import argparse
import sys
import threading

import flwr
import numpy as np


def draw_update(round_number: int, index: int, parameter_count: int) -> np.ndarray:
    return np.random.default_rng((round_number, index)).standard_normal(parameter_count, np.float32)


class DenseClient(flwr.client.NumPyClient):
    def __init__(self, index: int) -> None:
        self._index = index

    def fit(self, parameters, config):
        return [parameters[0] + draw_update(config["round"], self._index, len(parameters[0]))], 1, {}


def run_server(address: str, client_count: int, parameter_count: int) -> None:
    client_manager = flwr.server.SimpleClientManager()
    expected = np.zeros(parameter_count)

    def verify_and_wait(round_number: int, parameters: list[np.ndarray], _: dict) -> None:
        client_manager.wait_for(client_count)
        print(round_number, flush=True)
        for index in range(client_count if round_number else 0):
            expected[:] += draw_update(round_number, index, parameter_count) / client_count
        np.testing.assert_allclose(parameters[0], expected, atol=1e-4)
        print("verified", flush=True)
        sys.stdin.readline()

    strategy = flwr.server.strategy.FedAvg(
        fraction_evaluate=0.0,
        min_fit_clients=client_count,
        min_available_clients=client_count,
        accept_failures=False,
        on_fit_config_fn=lambda round_number: {"round": round_number},
        evaluate_fn=verify_and_wait,
        initial_parameters=flwr.common.ndarrays_to_parameters([np.zeros(parameter_count, np.float32)]),
    )
    flwr.server.start_server(
        server_address=address,
        config=flwr.server.ServerConfig(num_rounds=sys.maxsize),
        strategy=strategy,
        client_manager=client_manager,
    )


def run_clients(address: str, indexes: list[int]) -> None:
    for index in indexes:
        arguments = {"server_address": address, "client": DenseClient(index).to_client(), "insecure": True}
        threading.Thread(target=flwr.client.start_client, kwargs=arguments).start()
    threading.Event().wait()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["server", "clients"])
    parser.add_argument("address")
    parser.add_argument("numbers", type=int, nargs="+", help="client and parameter counts, or client indexes")
    options = parser.parse_args()
    if options.role == "server":
        run_server(options.address, *options.numbers)
    else:
        run_clients(options.address, options.numbers)
