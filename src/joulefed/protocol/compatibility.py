"""Encoding and decoding of structs to which later releases append optional fields."""

from collections.abc import Callable
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import inspect
from msgspec.structs import astuple, replace

ValueT = TypeVar("ValueT")
_Transform = Callable[[Any], Any]


def omit_trailing_defaults(value: object) -> object:
    """Return `value` for an encoder, with each array-like struct as a tuple that ends in no default.

    msgspec's `omit_defaults` applies only to maps. A struct's `min_length` first fields are always kept.
    """
    transform = _get_transform(value.__class__) if isinstance(value, msgspec.Struct) else None
    return value if transform is None else transform(value)


def decode_tolerantly(data: bytes | memoryview, value_type: type[ValueT]) -> ValueT:
    """Decode MessagePack `data`, ignoring unknown fields even of structs that forbid them."""
    try:
        return msgspec.msgpack.decode(data, type=value_type)
    except msgspec.ValidationError:
        return convert_tolerantly(msgspec.msgpack.decode(data), value_type)


def convert_tolerantly(value: object, value_type: type[ValueT]) -> ValueT:
    """Convert the built-in `value` to `value_type`, ignoring unknown keys and extra array elements."""
    known = _drop_unknown_fields(value, _get_type_info(value_type))
    return msgspec.convert(known, value_type, builtin_types=(bytes,))


_get_type_info: Callable[[Any], inspect.Type] = cache(inspect.type_info)


def _drop_unknown_fields(value: Any, info: inspect.Type) -> Any:
    match info, value:
        case inspect.UnionType(), _:
            for option in info.types:
                value = _drop_unknown_fields(value, option)
        case inspect.StructType(array_like=True), list():
            pairs = zip(value, info.fields, strict=False)
            return [_drop_unknown_fields(item, field.type) for item, field in pairs]
        case inspect.StructType(array_like=False), dict() if value.get(info.tag_field) == info.tag:
            types = {info.tag_field: inspect.AnyType()} | {
                field.encode_name: field.type for field in info.fields
            }
            return {key: _drop_unknown_fields(value[key], types[key]) for key in value if key in types}
        case inspect.CollectionType(), list():
            return [_drop_unknown_fields(item, info.item_type) for item in value]
        case inspect.TupleType(), list() if len(value) == len(info.item_types):
            return list(map(_drop_unknown_fields, value, info.item_types))
        case inspect.DictType(), dict():
            return {key: _drop_unknown_fields(item, info.value_type) for key, item in value.items()}
    return value


@cache
def _get_transform(struct_type: Any) -> _Transform | None:
    return _build_transform(_get_type_info(struct_type))


def _build_transform(info: inspect.Type) -> _Transform | None:
    """Return None if values of type `info` have nothing to omit, so that they are encoded at full speed."""
    match info:
        case inspect.StructType():
            return _build_struct_transform(info)
        case inspect.CollectionType() if transform_item := _build_transform(info.item_type):
            return lambda items: list(map(transform_item, items)) or items
        case inspect.UnionType(types=(option, inspect.NoneType())) if transform := _build_transform(option):
            return lambda value: None if value is None else transform(value)
    return None


def _build_struct_transform(info: inspect.StructType) -> _Transform | None:
    nested = [(field.name, transform) for field in info.fields if (transform := _build_transform(field.type))]
    defaults = [field.default for field in info.fields]
    min_length = max(getattr(info.cls, "min_length", 0), sum(field.required for field in info.fields))
    indexed = [(info.cls.__struct_fields__.index(name), transform) for name, transform in nested]

    def transform_map(value: msgspec.Struct) -> object:
        return replace(value, **{name: transform(getattr(value, name)) for name, transform in nested})

    def transform_array(value: msgspec.Struct) -> object:
        items, length = astuple(value), len(defaults)
        while length > min_length and items[length - 1] == defaults[length - 1]:
            length -= 1
        for index, transform in indexed:
            items = (*items[:index], transform(items[index]), *items[index + 1 :])
        return items[:length]

    if info.array_like and (nested or min_length < len(defaults)):
        return transform_array
    return transform_map if nested else None
