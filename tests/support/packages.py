"""Wheels for tests of trainer delivery."""

import io
import random
import zipfile
from pathlib import Path

from tests.support import delivered_trainer

TRAINER_PATH = Path(delivered_trainer.__file__)
TRAINER_NAME = "delivered_trainer:DeliveredTrainer"


def create_wheel(files, metadata="", compression=zipfile.ZIP_DEFLATED):
    files = files | {"trainer-1.dist-info/METADATA": f"Name: trainer\nVersion: 1\n{metadata}"}
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for name, content in files.items():
            archive.writestr(zipfile.ZipInfo(name), content, compression)
    return output.getvalue()


def create_trainer_wheel(added_source="", metadata="", table_bytes=0):
    files = {
        TRAINER_PATH.name: TRAINER_PATH.read_text() + added_source,
        "table.bin": random.Random(0).randbytes(table_bytes),
    }
    return create_wheel(files, metadata)
