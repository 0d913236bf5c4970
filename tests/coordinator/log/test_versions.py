import pytest

from joulefed.coordinator.log.versions import FULL_COPY_INTERVAL, VersionReader, find_full_copy
from joulefed.protocol.settings import ModelLayout
from tests.support.version_chain import VersionChain


async def test_every_version_follows_the_documented_rule_in_any_reading_order():
    chain = VersionChain(ModelLayout(3, 5))
    await chain.publish_versions(8, 4, 32, *[4] * (FULL_COPY_INTERVAL + 2), 8)
    reader = VersionReader(chain.read_blob)
    for version in (*range(len(chain.refs)), 2, 40, 40, 60, 5):
        model = await reader.read_model(chain.refs[version])
        assert (model.version, model.values) == (version, chain.weights[version].tobytes())


@pytest.mark.parametrize(("precision_bits", "max_fraction"), [(8, 0.29), (4, 0.16)])
async def test_stored_size_follows_the_precision(precision_bits, max_fraction):
    chain = VersionChain(ModelLayout(32, 256))
    await chain.publish_versions(*[precision_bits] * (FULL_COPY_INTERVAL - 1))
    assert sum(map(len, chain.blobs.values())) < max_fraction * sum(item.nbytes for item in chain.weights)


async def test_version_needs_no_blob_before_its_full_copy():
    chain = VersionChain(ModelLayout(3, 5))
    await chain.publish_versions(*[4] * (FULL_COPY_INTERVAL + 3))
    assert await find_full_copy(chain.read_blob, chain.refs[-1]) == chain.refs[FULL_COPY_INTERVAL]
    for ref in chain.refs[:FULL_COPY_INTERVAL]:
        del chain.blobs[ref]
    model = await VersionReader(chain.read_blob).read_model(chain.refs[-1])
    assert model.values == chain.weights[-1].tobytes()
