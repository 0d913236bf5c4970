import pytest

from joulefed.gateway.jobs.service import SensorService


@pytest.fixture
def executed_requests(monkeypatch):
    requests, handle_request = [], SensorService.handle_request

    def record_request(service, sensor, request):
        requests.append(request)
        return handle_request(service, sensor, request)

    monkeypatch.setattr(SensorService, "handle_request", record_request)
    return requests
