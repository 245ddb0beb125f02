// swift-tools-version:5.7
// Add this folder to an app as a local package. No Swift compiler has seen it yet: see docs/c-library.md.
import PackageDescription

let package = Package(
    name: "Stagecast",
    platforms: [.iOS(.v14), .macOS(.v11)],
    products: [.library(name: "Stagecast", targets: ["Stagecast"])],
    dependencies: [
        .package(url: "https://github.com/krzyzanowskim/OpenSSL-Package.git", from: "3.3.3000"),
        .package(url: "https://github.com/alta/swift-opus.git", exact: "0.0.2"),
    ],
    targets: [
        .target(
            name: "CStagecast",
            dependencies: [
                .product(name: "OpenSSL", package: "OpenSSL-Package"),
                .product(name: "Copus", package: "swift-opus"),
            ],
            path: ".",
            exclude: ["CMakeLists.txt", "example", "swift"],
            sources: ["src", "translated/parts"],
            publicHeadersPath: "include",
            // The core is wrong without these flags. CMakeLists.txt says why.
            cSettings: [
                .headerSearchPath("src"),
                .unsafeFlags(["-O2", "-fwrapv", "-ffp-contract=off", "-fno-strict-aliasing", "-Wno-everything"]),
            ],
            linkerSettings: [.linkedFramework("CoreFoundation"), .linkedFramework("Security")]
        ),
        .target(name: "Stagecast", dependencies: ["CStagecast"], path: "swift"),
    ]
)
