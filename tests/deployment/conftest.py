from tests.supervisor.conftest import cluster as cluster
from tests.supervisor.conftest import gateway as gateway
from tests.supervisor.conftest import operator as operator
