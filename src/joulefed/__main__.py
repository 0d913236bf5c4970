"""Entry point of `python -m joulefed`."""

from joulefed.cli.main import main

if __name__ == "__main__":
    main()
