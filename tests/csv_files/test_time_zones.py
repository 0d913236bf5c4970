"""A zone in a heading or a title is read exactly, or the file is refused until `--time-zone` states it."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pytest

from joulefed.csv_files.observations import load_observations
from joulefed.csv_files.readings import load_readings
from joulefed.csv_files.time_zones import parse_zone_option
from joulefed.errors import InputError

LOCAL_ZONES = ("UTC", "Europe/London", "Europe/Berlin", "America/Los_Angeles")


@pytest.fixture
def find_offset_hours(tmp_path, monkeypatch):
    """Return a function that gives the UTC offset at which a July row under `heading` is read."""

    def find_offset(heading, local_zone, option=None, notes=None):
        monkeypatch.setenv("TZ", local_zone)
        *title, name = heading.splitlines()
        path = tmp_path / "file.csv"
        path.write_text("\n".join([*title, f'"{name}",a,b', "2025-07-01 14:00,1,2"]))
        channels = SimpleNamespace(channel_names=("a", "b"))
        time_zone = option and parse_zone_option(option)
        readings = load_readings(
            path, channels, "s", [f"timestamp={name}:"], notes=notes, time_zone=time_zone
        )
        return (datetime(2025, 7, 1, 14, tzinfo=UTC).timestamp() - readings["s"].times_s.item()) / 3600

    return find_offset


@pytest.mark.parametrize(
    ("heading", "expected_hours"),
    [
        ("Time zone: UTC + 10 hours\ntime", 10),
        ("Time zone: UTC +9.5\ntime", 9.5),
        ("Time zone: UTC+5.45\ntime", 5.75),
        ("Time zone: UTC/GMT +2 hours\ntime", 2),
        ("Time zone,Europe/Berlin\ntime", 2),
        ("# timezone=America/Chicago\ntime", -5),
        ("UTC offset: -07:00\ntime", -7),
        ("Time zone: UTC+1, no DST\ntime", 1),
        ("Time zone: UTC+1,DST: none\ntime", 1),
        ("Time zone: UTC,Station,12\ntime", 0),
        ("Time zone: UTC+1,Sector 4\ntime", 1),
        ("Time zone: UTC-6,Minnesota\ntime", -6),
        ("Time zone: UTC,2 m above ground\ntime", 0),
        ("Station: North,Time zone: GMT-7\nStart time: 2025-06-01 00:00\ntime", -7),
        ("Times in UTC (24-hour clock)\ntime", 0),
        ("Times in UTC,06/30/2025 - 07/30/2025\ntime", 0),
        ("All times are UTC.\ntime", 0),
        ("Time zone: Coordinated Universal Time (UTC),Station: North\ntime", 0),
        ("Time zone: Pacific Standard Time (UTC-8),Elevation: 120 m\ntime", -8),
        ("Time (UTC+5.75)", 5.75),
        ("Time (GMT + 10 h)", 10),
        ("Date Time, GMT-07:00", -7),
        ("time_utc", 0),
        ("Time [Europe/Berlin]", 2),
        ("Time zone: UTC,Summer trial,local time is UTC+1\nTime (UTC+1)", 1),
    ],
)
def test_zone_in_the_fixed_form_outranks_the_local_zone(find_offset_hours, heading, expected_hours):
    assert {find_offset_hours(heading, zone) for zone in LOCAL_ZONES} == {expected_hours}


UNCLEAR_TITLES = """\
All times are local (not UTC)
All times are UTC (not local)
Times are 10 hours ahead of UTC
Time zone: UTC minus 7
Time zone: UTC 10
Time zone: UTC,10
Time zone: UTC+9,5
Time zone: UTC+9.55
Time zone: UTC (+2)
Time zone: UTC+99
Time zone: UTC+1/UTC+2
Time zone: UTC+1/+2
Time zone: GMT/BST
Time zone: UTC-8 with daylight saving
Time zone: UTC-8, with DST
Time zone: Pacific Time (UTC-8)
Time zone: (UTC+01:00) Amsterdam Berlin Rome
Time zone: (UTC) Dublin, Edinburgh, Lisbon, London
Time zone: Europe/Berlim
Time zone: Central European Time
Time zone: UTC,Time zone: UTC+2
Time zone: UTC (in summer local time is UTC+1)
Time zone: UTC,Summer trial,local time is UTC+1
Time zone: UTC+1,Exported at 10:00 UTC
Timestamps: UTC converted to local time: UTC+2
Timestamps: UTC (shown as Sydney time)
Times are UTC (local time is UTC+2)
Times are UTC or UTC+2
Times are in CLST throughout
All times UTC - 10 minute means
Exported at 09:00 UTC
Logged in Pacific time
Sydney time
Local standard time
Logger clock: New York
The logger runs 2 hours ahead
Recorded in UTC
Readings in BRT
Station 12 (CLT)
Station 12 AEST
All readings Zulu
Dates in LST
Station North +10:00
Station North,America/Santiago
TZ=AEST-10
Offset,-7
Zeitzone: Berlin
Alle Zeiten in Ortszeit Wien
Fuseau horaire : Paris
Hora de Chile
Fuso orario: Roma
时区:北京
""".splitlines()


@pytest.mark.parametrize(
    "heading",
    [
        *(f"{title}\ntime" for title in UNCLEAR_TITLES),
        *("Time (local, not UTC)", "Time (UTC minus 7)", "Time (UTC+1/UTC+2)", "Time (ART)", "Time (Z)"),
        *("Pacific Time", "Time (Sydney)", "time_aest", "Local Standard Time"),
    ],
)
def test_text_that_may_name_a_zone_needs_the_option(find_offset_hours, heading):
    for zone in LOCAL_ZONES:
        with pytest.raises(InputError, match="--time-zone"):
            find_offset_hours(heading, zone)
    assert find_offset_hours(heading, "UTC", "Asia/Tokyo") == 9


@pytest.mark.parametrize("form", ["Time ({})", "All times are {}\nTime", "Time zone: {}\nTime", "time_{}"])
@pytest.mark.parametrize(
    ("name", "zone", "expected_hours"),
    [("HST", "Pacific/Honolulu", -10), ("PST", "America/Los_Angeles", -7), ("MESZ", "Europe/Berlin", 2)],
)
def test_abbreviation_must_fit_the_local_zone(find_offset_hours, form, name, zone, expected_hours):
    assert find_offset_hours(form.format(name), zone) == expected_hours
    for other_zone in ("UTC", "Asia/Tokyo"):
        with pytest.raises(InputError, match=f"{name}.*--time-zone"):
            find_offset_hours(form.format(name), other_zone)


@pytest.mark.parametrize(
    "heading",
    [
        *("DATE TIME", "Time (START)", "Time (LT)", "time_first", "Local Time", "Sample Time", "Zeitstempel"),
        "Times are local, ALT 100 FT\ntime",
        "WEST BLOCK,Zone A,FROST TEST\ntime",
        "Plot Title: North,Export time: 2025-07-02 10:00\ntime",
        "Time series of station 12,Latitude -33.87,Longitude +151.21,Bozeman MT\ntime",
        "Period,2025-06-01 - 2025-07-01,08:00 - 18:00\ntime",
        "Exported 2025-07-02T10:00:00Z\ntime",
        "TOA5,North,CR1000,1234,CR1000.Std.32,CPU:farm.CR1,5678,Hourly\ntime",
    ],
)
def test_other_words_leave_the_local_zone(find_offset_hours, heading):
    assert find_offset_hours(heading, "Europe/Berlin") == 2


def test_option_replaces_the_local_zone_but_not_a_stated_one(find_offset_hours):
    notes = []
    assert find_offset_hours("time", "Europe/Berlin", "UTC-3") == -3
    assert find_offset_hours("Time (UTC)", "Europe/Berlin", "UTC-3", notes) == 0
    assert "--time-zone UTC-03:00 was not used" in notes[0]


def test_observation_keeps_its_local_time_under_any_option(tmp_path):
    """That lets a second import, with the right zone, replace the rows of the first."""
    path = tmp_path / "file.csv"
    path.write_text("Sydney time\nplot_id,time,value\ncreek,2025-07-01 14:00,1\n")
    first, second = (
        load_observations(path, None, (0, 1), 2e9, time_zone=parse_zone_option(name))[0]
        for name in ("UTC", "Australia/Sydney")
    )
    assert (first.time_s - second.time_s, first.local_time_s) == (36000, second.local_time_s)


@pytest.mark.parametrize("text", ["", "PST", "Europe/Berln", "UTC+15", "../etc/passwd"])
def test_unknown_option_is_refused(text):
    with pytest.raises(ValueError, match="is no zone name"):
        parse_zone_option(text)
