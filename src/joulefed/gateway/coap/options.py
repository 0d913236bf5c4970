"""The CoAP options that the gateway recognizes (RFC 7252, section 5.4)."""

from collections import Counter

from aiocoap import Message, OptionNumber, error

from joulefed.protocol.sensor_messages import CBOR_CONTENT_FORMAT

_REPEATABLE_OPTIONS = {OptionNumber.URI_PATH, OptionNumber.URI_QUERY}
_SINGLE_OPTIONS = {
    OptionNumber.URI_HOST,
    OptionNumber.URI_PORT,
    OptionNumber.OSCORE,
    OptionNumber.ACCEPT,
    OptionNumber.BLOCK1,
    OptionNumber.BLOCK2,
}


def check_options(request: Message) -> None:
    """Raise the response to a critical option that the gateway cannot honour: 4.02, 4.06 or 5.05."""
    for number, count in Counter(option.number for option in request.opt.option_list()).items():
        if number in (OptionNumber.PROXY_URI, OptionNumber.PROXY_SCHEME):
            raise error.ProxyingNotSupported("the gateway is not a proxy")
        is_recognized = number in _REPEATABLE_OPTIONS or (number in _SINGLE_OPTIONS and count == 1)
        if number.is_critical() and not is_recognized:
            raise error.BadOption(f"critical option {int(number)} is unrecognized or repeated")
    if request.opt.accept not in (None, CBOR_CONTENT_FORMAT):
        raise error.NotAcceptable(f"expected Accept {CBOR_CONTENT_FORMAT} (CBOR)")
