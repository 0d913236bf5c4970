# Each farm fine-tunes its forecast

## Problem

With the default noise, ten farms could not train a network. A ReLU network's versions had a test loss of 0.667 against 0.535 for central training, and 0.69 untrained.
The example was 14 to 27% above central training.

## Decision

A gateway that adds noise trains the served version further on its true labels, and uses the result only for its forecast. The built-in model's corrections follow the same idea.
