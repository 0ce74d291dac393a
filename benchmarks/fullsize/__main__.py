"""The main job on separate machines. docs/benchmarking.md describes the plan and the report."""

import argparse
from pathlib import Path

import plan
from machine import Machine
from report import print_report
from results import load_run


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 benchmarks/fullsize", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="perform one machine's part; all machines get the same arguments, except --index")
    plan.add_arguments(run)
    report = commands.add_parser("report", help="print the results of a run, finished or not")
    report.add_argument("directories", type=Path, nargs="+", help="searched for the machines' output directories; a machine's last one counts")
    arguments = parser.parse_args()
    try:
        if arguments.command == "report":
            run_results = load_run(arguments.directories)
        else:
            run_plan = plan.parse_plan(arguments)
    except ValueError as error:
        parser.error(str(error))
    if arguments.command == "report":
        print_report(run_results)
    else:
        Machine(run_plan).run()


main()
