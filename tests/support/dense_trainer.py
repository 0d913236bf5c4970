import numpy as np


class DenseTrainer:
    """The base of a trainer whose weights start at zero, and whose slice is the whole model."""

    def __init__(self, layout):
        self.layout = layout

    def initialize_weights(self):
        return np.zeros((self.layout.block_count, self.layout.block_size), np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self.layout.block_count, dtype=np.uint32)
