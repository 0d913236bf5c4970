from tests.gateway.conftest import farm as farm
